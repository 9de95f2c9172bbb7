"""How often bytes cross a site's uplink, and how long its hosts wait."""
