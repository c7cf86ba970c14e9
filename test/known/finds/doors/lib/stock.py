"""Clients that know only api.md and the proto files: stock grpcio, JSON over HTTP/1.1, and gRPC-Web. It needs
grpcio-tools."""

import base64
import http.client
import importlib
import json
import os
import ssl
import struct
import sys
import urllib.parse

import grpc
from google.protobuf import json_format
from google.rpc import status_pb2

from .rig import CHECKOUT, cached, digest, must

PACKAGES = ("grpcio", "grpcio-tools", "grpcio-status")


def _generate(folder):
    folder.mkdir()
    must(
        sys.executable,
        "-m",
        "grpc_tools.protoc",
        f"-I{CHECKOUT / 'api'}",
        f"--python_out={folder}",
        *(CHECKOUT / "api").rglob("*.proto"),
    )


sys.path.insert(0, str(cached("stubs-" + digest(CHECKOUT / "api"), _generate)))
pb, stream_pb, review_pb, admin_pb = (
    importlib.import_module(f"intentledger.v1.{name}_pb2") for name in ("ledger", "stream", "review", "admin")
)
METHODS = {
    m.name: (f"/{s.full_name}/{m.name}", m.input_type._concrete_class, m.output_type._concrete_class)
    for module in (pb, stream_pb, review_pb, admin_pb)
    for s in module.DESCRIPTOR.services_by_name.values()
    for m in s.methods
}
CODES = {code.value[0]: code.name.lower() for code in grpc.StatusCode}


class Failed(Exception):
    def __init__(self, code, message, refusal=None):
        super().__init__(f"{code}: {message[:300]}")
        self.code, self.message, self.refusal = code, message, refusal
        self.reason = pb.Reason.Name(refusal.reason).removeprefix("REASON_") if refusal else ""


def _refusal(status):
    details = status_pb2.Status.FromString(status).details if status else []
    return pb.Refusal.FromString(details[0].value) if details else None


class Grpc:
    """Unary calls. `options` are grpcio's own."""

    def __init__(self, target, key=None, options=()):
        options, ca = [("grpc.enable_http_proxy", 0), *options], os.environ.get("INTENTLEDGER_CA")
        if ca:
            with open(ca, "rb") as file:
                self.channel = grpc.secure_channel(target, grpc.ssl_channel_credentials(file.read()), options)
        else:
            self.channel = grpc.insecure_channel(target, options)
        self.metadata = [("authorization", f"Bearer {key}")] if key else []

    def __call__(self, method, timeout=20, **fields):
        path, request, response = METHODS[method]
        try:
            return self.channel.unary_unary(path, request.SerializeToString, response.FromString)(
                request(**fields), timeout=timeout, metadata=self.metadata
            )
        except grpc.RpcError as error:
            trailer = dict(error.trailing_metadata() or ()).get("grpc-status-details-bin")
            raise Failed(error.code().name.lower(), error.details() or "", _refusal(trailer)) from None

    def exchange(self, messages, timeout=60):
        path, request, response = METHODS["Exchange"]
        return self.channel.stream_stream(path, request.SerializeToString, response.FromString)(
            messages, timeout=timeout, metadata=self.metadata
        )


class Stream(Grpc):
    """Each call is a stream of one operation, which is half-closed at once."""

    def __call__(self, method, timeout=20, **fields):
        request = METHODS[method][1]
        field = next(f.name for f in stream_pb.Op.DESCRIPTOR.fields if f.message_type is request.DESCRIPTOR)
        try:
            (result,) = [
                r
                for m in self.exchange(
                    iter([stream_pb.ExchangeRequest(ops=[{"id": 1, field: request(**fields)}])]), timeout
                )
                for r in m.results
            ]
        except grpc.RpcError as error:
            raise Failed(error.code().name.lower(), error.details() or "") from None
        if result.HasField("error"):
            raise Failed(
                CODES[result.error.code],
                result.error.message,
                result.error.refusal if result.error.HasField("refusal") else None,
            )
        return getattr(result, field)


class Json:
    def __init__(self, target, key=None):
        self.target, self.headers = target, {"Authorization": f"Bearer {key}"} if key else {}

    def post(self, path, body, kind, timeout=20, **headers):
        ca = os.environ.get("INTENTLEDGER_CA")
        link = (
            http.client.HTTPSConnection(self.target, timeout=timeout, context=ssl.create_default_context(cafile=ca))
            if ca
            else http.client.HTTPConnection(self.target, timeout=timeout)
        )
        try:
            link.request("POST", path, body, {"Content-Type": kind, **self.headers, **headers})
            answer = link.getresponse()
            return answer, answer.read()
        except (OSError, http.client.HTTPException) as error:
            raise Failed("broken", repr(error)) from None
        finally:
            link.close()

    def __call__(self, method, timeout=20, **fields):
        path, request, response = METHODS[method]
        answer, body = self.post(
            path, json_format.MessageToJson(request(**fields)).encode(), "application/json", timeout
        )
        if answer.status == 200:
            return json_format.Parse(body, response())
        error = json.loads(body)
        refusal = (
            pb.Refusal.FromString(base64.b64decode(error["details"][0]["value"] + "=="))
            if error.get("details")
            else None
        )
        raise Failed(error["code"], error.get("message", ""), refusal)


class Web(Json):
    def __call__(self, method, timeout=20, **fields):
        path, request, response = METHODS[method]
        data = request(**fields).SerializeToString()
        answer, body = self.post(path, struct.pack(">BI", 0, len(data)) + data, "application/grpc-web+proto", timeout)
        trailers, message = {k.lower(): v for k, v in answer.getheaders()}, None
        while body:
            flag, size = struct.unpack(">BI", body[:5])
            frame, body = body[5 : 5 + size], body[5 + size :]
            if flag & 0x80:
                trailers |= {
                    k.lower(): v.strip() for k, _, v in (line.partition(":") for line in frame.decode().splitlines())
                }
            else:
                message = response.FromString(frame)
        if (code := int(trailers.get("grpc-status", 2))) == 0:
            return message
        status = base64.b64decode(trailers.get("grpc-status-details-bin", "") + "==")
        raise Failed(
            CODES[code], urllib.parse.unquote(trailers.get("grpc-message", f"HTTP {answer.status}")), _refusal(status)
        )


DOORS = {"grpc": Grpc, "stream": Stream, "json": Json, "web": Web}
