name: lacuna-caches
channels:
  - conda-forge
  - nodefaults
dependencies:
  - aiohttp=3.14.5
  - fsspec=2026.9.0
  - libfuse=3
  - pyarrow=25.0.0
  - python=3.12.15
  - python-duckdb=1.5.1
  - rclone=1.73.3
