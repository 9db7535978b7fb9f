"""One account's operations by idempotency key, and the locks that its processes share."""

import fcntl
import hashlib
import os
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, Literal

from .errors import IdempotencyKeyReusedError, TovanaError

Kind = Literal["transfer", "deposit", "withdrawal"]

_FORMAT_VERSION = 1
_BUSY_TIMEOUT_SECONDS = 60
_SCHEMA = (
    "CREATE TABLE IF NOT EXISTS counters (name TEXT PRIMARY KEY, value INTEGER NOT NULL)",
    """CREATE TABLE IF NOT EXISTS operations (
        key TEXT PRIMARY KEY, kind TEXT NOT NULL, terms_digest TEXT NOT NULL,
        state TEXT NOT NULL, is_finished INTEGER NOT NULL)""",
    "CREATE INDEX IF NOT EXISTS unfinished ON operations (is_finished) WHERE is_finished = 0",
)

_lock_files: set[IO[str]] = set()


def _close_lock_files() -> None:
    """A forked child shares its parent's locks, and would keep them after the parent's death."""
    for file in _lock_files:
        file.close()


os.register_at_fork(after_in_child=_close_lock_files)


@dataclass
class Operation:
    key: str
    kind: Kind
    terms_digest: str
    state: str = ""
    """JSON text. It is empty until the operation is first saved."""
    is_finished: bool = False


class Store:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        for statement in _SCHEMA:
            self._execute_sql(statement)
        if (version := self.advance_counter("format_version", _FORMAT_VERSION)) > _FORMAT_VERSION:
            message = f"{directory} has format version {version}; expected {_FORMAT_VERSION}"
            raise TovanaError("internal", message)

    @contextmanager
    def acquire_lock(self, name: str) -> Iterator[Path]:
        """Excludes other threads and processes. The death of the holder releases the lock."""
        path = self._directory / f"{name}.lock"
        with path.open("w") as file:
            _lock_files.add(file)
            try:
                fcntl.flock(file, fcntl.LOCK_EX)
                yield path
            finally:
                # Closing releases nothing while a child that is being forked has the file open.
                if not file.closed:
                    fcntl.flock(file, fcntl.LOCK_UN)
                _lock_files.remove(file)

    @contextmanager
    def lock_operation(self, requested: Operation) -> Iterator[Operation]:
        """Yields the stored operation with the key of `requested`, or else `requested`."""
        with self.acquire_lock(hashlib.sha256(requested.key.encode()).hexdigest()) as path:
            operation = self.match_operation(requested)
            try:
                yield operation
            finally:
                # A finished operation never changes, so it needs no lock.
                if operation.is_finished:
                    path.unlink(missing_ok=True)

    def advance_counter(self, name: str, minimum: int) -> int:
        """Raises the counter to at least `minimum`, and returns its value."""
        self._execute_sql(
            """INSERT INTO counters VALUES (?, ?) ON CONFLICT (name)
                DO UPDATE SET value = excluded.value WHERE value < excluded.value""",
            name,
            minimum,
        )
        return int(self._execute_sql("SELECT value FROM counters WHERE name = ?", name)[0][0])

    def find_operation(self, key: str) -> Operation | None:
        rows = self._execute_sql("SELECT * FROM operations WHERE key = ?", key)
        return Operation(*rows[0]) if rows else None

    def match_operation(self, requested: Operation) -> Operation:
        """Like `lock_operation`, without the lock."""
        stored = self.find_operation(requested.key) or requested
        if (stored.kind, stored.terms_digest) != (requested.kind, requested.terms_digest):
            message = f"idempotency_key {stored.key!r} belongs to a {stored.kind} with other terms"
            raise IdempotencyKeyReusedError("idempotency_key_reused", message)
        return stored

    def list_unfinished(self) -> list[Operation]:
        rows = self._execute_sql("SELECT * FROM operations WHERE is_finished = 0 ORDER BY rowid")
        return [Operation(*row) for row in rows]

    def save_state(self, operation: Operation, state: str, *, is_finished: bool = False) -> None:
        """Updates `operation`, which is on disk when the call returns."""
        with self.acquire_lock("database"):
            # An operation of another kind holds other locks, and may have taken the key.
            self.match_operation(operation)
            self._execute_sql(
                """INSERT INTO operations VALUES (?, ?, ?, ?, ?) ON CONFLICT (key)
                    DO UPDATE SET state = excluded.state, is_finished = excluded.is_finished""",
                operation.key,
                operation.kind,
                operation.terms_digest,
                state,
                is_finished,
            )
        operation.state, operation.is_finished = state, is_finished

    def _execute_sql(self, statement: str, *parameters: object) -> list[Any]:
        path = self._directory / "operations.sqlite3"
        with (
            closing(sqlite3.connect(path, timeout=_BUSY_TIMEOUT_SECONDS)) as connection,
            connection,
        ):
            # At a lower level, a power loss can roll back the last commit.
            connection.execute("PRAGMA synchronous = EXTRA")
            return connection.execute(statement, parameters).fetchall()
