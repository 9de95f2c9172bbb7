"""A FUSE folder that behaves like a mounted bucket: a file is stored only when it is closed."""

import contextlib
import ctypes
import errno
import os
import struct
import subprocess
import threading

import pytest

LOOKUP, FORGET, GETATTR, SETATTR, OPEN, WRITE, RELEASE = 1, 2, 3, 4, 14, 16, 18
FLUSH, INIT, CREATE, INTERRUPT, BATCH_FORGET = 25, 26, 35, 36, 42
RENAME, FSYNC, FSYNCDIR, OPENDIR, RELEASEDIR = 12, 20, 30, 27, 29
ROOT = 1
DIRECT_IO = 1


class UploadingFolder:
    """`stored` has the bytes of each file whose upload has succeeded.

    As in Mountpoint for S3, a write elsewhere than at a file's end fails, and ends the upload. With
    `room`, larger files are taken and then fail at the close. As on NFS, only the first close after
    the write is told so. A sync does nothing.
    """

    def __init__(self, path, room=None):
        self.path, self.room, self.stored = path, room, {}
        self._names, self._written, self._given_up = {}, {}, set()

    def __enter__(self):
        self.path.mkdir()
        try:
            self._device = os.open("/dev/fuse", os.O_RDWR)
        except OSError:
            pytest.skip("this machine has no FUSE")
        options = f"fd={self._device},rootmode=40000,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None).mount(b"bucket", bytes(self.path), b"fuse", 0, options) != 0:
            os.close(self._device)
            pytest.skip("can't mount a folder here")
        self._server = threading.Thread(target=self._serve, daemon=True)
        self._server.start()
        return self

    def __exit__(self, *_):
        subprocess.run(["umount", "--lazy", self.path], check=True)
        self._server.join(30)
        os.close(self._device)

    def _serve(self):
        with contextlib.suppress(OSError):  # The folder was unmounted.
            while request := os.read(self._device, 1 << 20):
                _, call, number, node = struct.unpack_from("<2I2Q", request)
                if call in (FORGET, INTERRUPT, BATCH_FORGET):
                    continue
                reply = self._answer(call, node, request[40:])
                error, body = (reply, b"") if isinstance(reply, int) else (0, reply)
                with contextlib.suppress(FileNotFoundError):  # Its caller has gone.
                    head = struct.pack("<IiQ", 16 + len(body), -error, number)
                    os.write(self._device, head + body)

    def _answer(self, call, node, body):
        """The reply's bytes, or an errno."""
        if call == INIT:
            return struct.pack("<4I2H2I2H8I", 7, 31, 0, 32, 0, 0, 1 << 17, 1, 0, 0, *[0] * 8)
        if call == LOOKUP:
            return errno.ENOENT
        if call in (GETATTR, SETATTR):
            return bytes(16) + self._attributes(node)
        if call == CREATE:
            node = ROOT + 1 + len(self._names)
            self._names[node] = body[16:].split(b"\0")[0].decode()
            self._written[node] = bytearray()
            entry = struct.pack("<4Q2I", node, 0, 60, 0, 0, 0) + self._attributes(node)
            return entry + struct.pack("<Q2I", node, DIRECT_IO, 0)
        if call == OPENDIR:
            return bytes(16)
        if call == WRITE:
            return self._write(node, body)
        if call == FLUSH:
            return self._upload(node)
        return b"" if call in (RENAME, RELEASE, RELEASEDIR, FSYNC, FSYNCDIR) else errno.ENOSYS

    def _attributes(self, node):
        mode = 0o40755 if node == ROOT else 0o100644
        size = len(self._written.get(node, b""))
        return struct.pack("<6Q10I", node, size, *[0] * 7, mode, 1, 0, 0, 0, 4096, 0)

    def _write(self, node, body):
        _, offset, size = struct.unpack_from("<2QI", body)
        if node in self._given_up or offset != len(self._written[node]):
            self._given_up.add(node)
            return errno.EINVAL
        self._written[node] += body[40 : 40 + size]
        return struct.pack("<2I", size, 0)

    def _upload(self, node):
        if node in self._given_up or not self._written[node]:
            return b""
        if self.room is not None and len(self._written[node]) > self.room:
            self._given_up.add(node)
            return errno.ENOSPC
        self.stored[self._names[node]] = bytes(self._written[node])
        return b""
