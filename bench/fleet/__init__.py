"""A fleet on separate machines. Needs only the library of Python 3.11; see docs/fleet.md."""
