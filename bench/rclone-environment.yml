name: lacuna-rclone
channels:
  - conda-forge
  - nodefaults
dependencies:
  - rclone=1.73.3
