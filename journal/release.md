# Something to install

## The problem

A model that tried 0.8.0 as a new user ranked this first: there was no package, no program for an Intel Mac, and an image that had never been built. A Python user needed Go to run `intentledger dev`.
Bundled, the TypeScript SDK failed at its first call. The choices below were made on paper, except where they have figures.

## One command

`deploy/release` stays a short shell script, and each format is made by its own ecosystem's tool. GoReleaser would make the archives, but the wheels and the npm package would still be scripts.
It builds in a scratch folder and renames that at the end, so a failure leaves no half release. It builds the SDKs from the files that git tracks.
`-ldflags=-w` takes the program from 74 to 58 MB, and keeps the names that stack traces and profiles need.

One trap: `helm package` and `npm pack` both write `intentledger-VERSION.tgz`, so the chart is renamed.

## Wheels that bring the program

| Option | Why not |
| --- | --- |
| Download the program at first use | It needs a network and a host to trust, and fails behind a mirror. |
| A second package for the program | Two names to hold, and two versions to match. It would spare a worker's image 20 MB; the plain wheel does that too. |
| A build hook in `pyproject.toml` | Every install from source would carry it. |
| A Python entry point that starts the program | Python's start is added to each command. |
| Add the program to the plain wheel, as a script | Chosen. `wheel unpack`, `pack` and `tags` do it, and pip puts it beside `python`. |

The programs are static, so one wheel has both the manylinux and the musllinux tag.

## An image with no engine

`ko` and `crane append` want a base image from a registry, or a registry to push to. `tools/image` is about 150 lines on their library, go-containerregistry, in a module of its own, so it adds nothing to the program.
The old Dockerfile's image had no certificate authorities, so it could have reached no bucket or webhook over TLS, and no `/tmp` for a standby's spool. Both images now have them.
Compiling Mozilla's roots into the program was the other way, but then only a new release could change them.

## A bundled SDK

The SDK renews leases on a worker thread, which it loaded from a file beside its own. A bundler moves the SDK and leaves that file behind.

| Option | Why not |
| --- | --- |
| Tell users to mark the package as external | That was the manual. It cannot work where one file is deployed. |
| Start the bundle itself as the thread | It would run the application's top level twice. |
| Fall back to the main thread | A busy event loop would then lose leases, and only in production. |
| Carry the thread as a string | Chosen. esbuild makes it when the package is built, and the thread starts from a `data:` URL, bundled or not. |

The string has 285 kB. A thread now takes its first message after 117 to 128 ms, and from its files took 147 to 190 (five runs each, in turn, on a busy host).

## What is tried

`.ci/packages` builds this machine's platform, and `.ci/sweeps release` builds all. Both then work outside the checkout: the README's program runs from the wheel with only the virtual environment on the PATH,
three bundles run after `node_modules` has been deleted, skopeo unpacks the image, and a node serves in it under `chroot` as its own user. For the other platforms, pip and skopeo must pick a file that holds that platform's program.

The whole release took 6 minutes and 23 core-minutes with a cold cache for four platforms, and one platform takes about a minute.

Not tried: any program but Linux on amd64, a container engine, the Dockerfile, and the workflow, which only actionlint has read.
