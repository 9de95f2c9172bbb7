"""The herd: many hosts, on capped links, want the same new chunks."""
