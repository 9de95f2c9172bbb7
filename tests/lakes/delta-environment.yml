name: lacuna-delta
channels:
  - conda-forge
  - nodefaults
dependencies:
  - deltalake=1.5.0
  - pyarrow=25.0.0
  - python=3.12.15
