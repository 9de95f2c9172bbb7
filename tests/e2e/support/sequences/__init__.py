"""Random sequences of every command that changes or names a version, against a model.

docs/history-checker.md lists the rules, and says how to run and replay them.
"""
