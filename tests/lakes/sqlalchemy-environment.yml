# SQLAlchemy 2.1 needs a newer Python than the other drivers have builds for.
name: lacuna-sqlalchemy
channels:
  - conda-forge
  - nodefaults
dependencies:
  - psycopg=3.3.3
  - python=3.12.15
  - sqlalchemy=2.1.4
