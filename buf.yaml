version: v2
modules:
  - path: api
  - path: internal/server
lint:
  use:
    - MINIMAL
  ignore_only:
    PACKAGE_DIRECTORY_MATCH:
      - internal/server/wire
