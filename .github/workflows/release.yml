# Builds and tries the release of a tag such as v1.2.3, and publishes it. docs/installing.md says what to set up first.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  build:
    runs-on: ubuntu-latest
    steps:
      - uses: actions/checkout@v5
        with: { persist-credentials: false }
      - uses: actions/setup-go@v6
        with: { go-version-file: go.mod, cache: false }
      - uses: actions/setup-python@v6
        with: { python-version: "3.11" }
      - uses: actions/setup-node@v6
        with: { node-version: 24, package-manager-cache: false }
      - uses: mamba-org/setup-micromamba@v2
        with: { micromamba-binary-path: /usr/local/bin/micromamba, init-shell: none }
      - run: .ci/sweeps release
      - name: The tag names the version that was built
        run: test -e "dist/intentledger-${GITHUB_REF_NAME#v}.tgz"
      - uses: actions/upload-artifact@v5
        with: { name: dist, path: dist, if-no-files-found: error }

  # Each place has a job of its own, so that one that fails can be run again alone.
  github:
    needs: build
    runs-on: ubuntu-latest
    environment: release
    permissions: { contents: write }
    steps:
      - uses: actions/download-artifact@v6
        with: { name: dist, path: dist }
      - run: gh release create "$GITHUB_REF_NAME" dist/* --repo "$GITHUB_REPOSITORY" --verify-tag --notes "See CHANGELOG.md."
        env: { GH_TOKEN: "${{ github.token }}" }

  image:
    needs: build
    runs-on: ubuntu-latest
    environment: release
    permissions: { packages: write }
    steps:
      - uses: actions/download-artifact@v6
        with: { name: dist, path: dist }
      - run: |
          skopeo login ghcr.io --username "$GITHUB_ACTOR" --password-stdin <<<"$TOKEN"
          version=${GITHUB_REF_NAME#v}
          skopeo copy --all "oci-archive:dist/intentledger-$version-image.tar" "docker://ghcr.io/${GITHUB_REPOSITORY,,}:$version"
        env: { TOKEN: "${{ github.token }}" }

  python:
    needs: build
    runs-on: ubuntu-latest
    environment: release
    permissions: { id-token: write }
    steps:
      - uses: actions/download-artifact@v6
        with: { name: dist, path: dist }
      - run: mkdir python && mv dist/*.whl "dist/intentledger-${GITHUB_REF_NAME#v}.tar.gz" python/
      - uses: pypa/gh-action-pypi-publish@release/v1
        with: { packages-dir: python }

  npm:
    needs: build
    runs-on: ubuntu-latest
    environment: release
    permissions: { id-token: write }
    steps:
      - uses: actions/download-artifact@v6
        with: { name: dist, path: dist }
      - uses: actions/setup-node@v6
        with: { node-version: 24, package-manager-cache: false }
      - run: npm publish "./dist/intentledger-${GITHUB_REF_NAME#v}.tgz" --access public
