"""The history checker: drives a cluster under faults, and checks what its clients saw."""
