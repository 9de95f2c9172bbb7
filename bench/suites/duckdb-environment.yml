name: lacuna-duckdb
channels:
  - conda-forge
  - nodefaults
dependencies:
  - pyarrow-core=25.0.0
  - python=3.12.15
  - python-duckdb=1.5.1 # the newest
