"""What the end-to-end tests share. Test files never import each other."""
