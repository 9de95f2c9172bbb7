"""Build and packaging steps."""
