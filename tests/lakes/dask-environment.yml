name: lacuna-dask
channels:
  - conda-forge
  - nodefaults
dependencies:
  - distributed=2026.8.0
  - pyarrow=25.0.0
  - python=3.12.15
