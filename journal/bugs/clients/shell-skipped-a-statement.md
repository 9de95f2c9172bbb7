# The shell took a query for names of versions

An independent tester (a model) found it. After `SELECT 1; .at eod` on one line, the command ran on to the next
semicolon. It now ends with its line wherever it starts.

Test: `test_a_command_after_a_statement_ends_with_its_line` in test_shell.py.
