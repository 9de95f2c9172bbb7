"""The reading half of Iceberg's REST catalog, in front of a LakeWriter's own catalog."""

import json
import urllib.parse

from support.loopback_server import LoopbackServer

PREFIX = "main%7Clake"


class RestCatalog(LoopbackServer):
    """With a `token`, it wants that one, and gives it out for the credential `id:se cret&`."""

    def __init__(self, writer, tls=None):
        super().__init__(tls)
        self.writer, self.token, self.faults, self.paths = writer, None, [], []

    def answer(self, request):
        self.paths.append(request.path)
        if self.faults:
            return self.faults.pop(0)
        status, reply = self.reply(request)
        return status, json.dumps(reply).encode(), {"Content-Type": "application/json"}

    def reply(self, request):
        if request.path == "/api/v1/oauth/tokens":
            form = dict(urllib.parse.parse_qsl(request.body.decode()))
            given = [form.get(key) for key in ("grant_type", "client_id", "client_secret")]
            if given != ["client_credentials", "id", "se cret&"]:
                return 400, {"error": "invalid_client", "error_description": str(form)}
            return 200, {"access_token": self.token, "token_type": "bearer"}
        shown = request.headers.get("Authorization")
        if self.token and shown != f"Bearer {self.token}":
            return 401, {"error": {"message": shown, "type": "NotAuthorized", "code": 401}}
        if request.path.partition("?")[0] == "/api/v1/config":
            return 200, {"defaults": {"prefix": "unused"}, "overrides": {"prefix": PREFIX}}
        rest = request.path.removeprefix(f"/api/v1/{PREFIX}/namespaces/")
        space, _, name = rest.partition("/tables/")
        table = (*urllib.parse.unquote(space).split("\x1f"), urllib.parse.unquote(name))
        if not name or not self.value(f"catalog.table_exists({table})"):
            return 404, {"error": {"message": "no", "type": "NoSuchTableException", "code": 404}}
        self.writer.run(f"asked = catalog.load_table({table})")
        return 200, {
            "metadata-location": self.value("asked.metadata_location"),
            "metadata": json.loads(self.value("asked.metadata.model_dump_json()")),
        }

    def value(self, expression):
        return self.writer.table(f"{{'v': [{expression}]}}")["v"][0].as_py()

    def source(self):
        """The arguments that name the writer's table `t`."""
        return [self.value("'.'.join(t.name())"), "--iceberg-catalog", f"{self.url}/api"]
