"""What 0.2.0 promised or did, and today's manual gives up. Each test asks for what should happen."""
