"""Every host runs DuckDB with httpfs against nginx on the origins, without TLS."""

from bench import httpfs
from bench.herd.system import System
from bench.ticks import Question, same_rows


class Httpfs(System):
    def start(self) -> None:
        self._root = self.folder / "files"
        self._root.mkdir(parents=True)
        for file in self.plan.files + self.plan.appended_files:
            (self._root / file.name).symlink_to(file)
        self.origins = [
            self.launch(
                machine,
                httpfs.nginx_argv(self.folder / machine.name, self._root, f"{machine.address}:80"),
            )
            for machine in self.machines("origin", self.shape.origins)
        ]
        client = httpfs.client_argv()
        self.hosts = [self.launch(each, client) for each in self.machines("host", self.shape.hosts)]
        for host in self.hosts:
            if not host.tell({"sql": "SET threads = 4; SELECT 1"}):
                raise RuntimeError(f"DuckDB did not start: {host.log.read_text()}")

    def append(self) -> None:
        """The files are there already, and no query names them early."""

    def ask(self, host: int, question: Question) -> bool:
        origin = self.origins[host % len(self.origins)].address
        urls = [f"http://{origin}/{file.name}" for file in question.files]
        rows = self.hosts[host].tell({"sql": question.sql(f"read_parquet({urls})")})
        assert rows is None or same_rows(rows, question.expected), "wrong answer"
        return rows is not None

    def origin_counts(self) -> dict[str, float]:
        return {
            "requests": sum(
                (node.data / "access.log").read_text().count("\n") for node in self.origins
            ),
            "relays": 0,
        }
