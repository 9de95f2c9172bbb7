name: lacuna-tpc
channels:
  - conda-forge
  - nodefaults
dependencies:
  - python=3.12.15
  - python-duckdb=1.1.3 # the last build that has both generators
