# The same image as tools/image makes without an engine. See docs/installing.md.
FROM --platform=$BUILDPLATFORM golang:1.26.8 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETOS TARGETARCH
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -trimpath -ldflags=-w -o /out/intentledger ./cmd/intentledger \
	&& mkdir -p /out/var/lib/intentledger /out/root/tmp && chmod 1777 /out/root/tmp

FROM scratch
COPY --from=build /out/intentledger /src/LICENSE /out/root /
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
# A new Docker volume takes its owner from the folder that it covers.
COPY --from=build --chown=65532:65532 /out/var/lib /var/lib
USER 65532:65532
EXPOSE 7400 7401
ENTRYPOINT ["/intentledger"]
