version: v2
modules:
  - path: api
  - path: internal
lint:
  use:
    - MINIMAL
  ignore_only:
    PACKAGE_DIRECTORY_MATCH:
      - internal/wire
