# A write failed while another thread imported Polars

An independent tester (a model) found it. One thread's first `to_polars()` made another's `write` raise a bare `AttributeError`.

To tell a frame's kind without importing anything, the client looks in `sys.modules`, where a module stands before it has its classes. The look for
pandas allowed for that, and those for Polars and NumPy did not. All three now share it, at no cost.

Test: `test_a_table_is_sent_while_another_thread_imports_a_library` in tests/e2e/python/test_python_inputs.py.
