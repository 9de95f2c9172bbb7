name: lacuna-iceberg
channels:
  - conda-forge
  - nodefaults
dependencies:
  - pyiceberg=0.11.1
  - pyarrow=25.0.0
  - python=3.13.16
  - sqlalchemy=2.1.4
