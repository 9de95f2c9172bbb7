"""A day at several sites, with live feeds, a wave of hosts, and faults at its peak."""
