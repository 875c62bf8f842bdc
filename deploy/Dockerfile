# From the repository root: docker build -f deploy/Dockerfile --build-arg VERSION=v0.5.0 -t quoreg:v0.5.0 .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY *.go ./
COPY cmd cmd
COPY internal internal
ARG TARGETARCH VERSION
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags "-s -w -X main.releaseVersion=$VERSION" -o /output/quoreg ./cmd/quoreg \
 && mkdir /output/data /output/tmp

FROM scratch
COPY --from=build /output/quoreg /usr/local/bin/quoreg
COPY --from=build --chown=65532:65532 /output/data /data
COPY --from=build --chown=65532:65532 /output/tmp /tmp
USER 65532:65532
ENV PATH=/usr/local/bin QUOREG_DATA_DIR=/data/node
VOLUME /data
ENTRYPOINT ["quoreg"]
