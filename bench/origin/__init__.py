"""One origin core beside nginx, an origin under overload, and publishing."""
