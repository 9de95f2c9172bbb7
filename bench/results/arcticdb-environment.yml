name: lacuna-arcticdb
channels:
  - conda-forge
  - nodefaults
dependencies:
  - arcticdb=6.11.1
  - polars=1.44.2
  - pyarrow=24.0.0
  - python=3.12.15
