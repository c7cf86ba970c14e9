# See docs/deployment.md.
FROM --platform=$BUILDPLATFORM golang:1.26.8 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETOS TARGETARCH
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -trimpath -o /out/intentledger ./cmd/intentledger \
	&& mkdir -p /out/var/lib/intentledger

FROM scratch
COPY --from=build /out/intentledger /intentledger
# A new Docker volume takes its owner from the folder that it covers.
COPY --from=build --chown=65532:65532 /out/var/lib /var/lib
USER 65532:65532
EXPOSE 7400 7401
ENTRYPOINT ["/intentledger"]
