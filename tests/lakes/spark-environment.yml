name: lacuna-spark
channels:
  - conda-forge
  - nodefaults
dependencies:
  - openjdk=17
  - pyspark=4.1.2
  - python=3.12.15
