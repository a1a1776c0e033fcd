"""A machine's disk: a plain folder, or a file system of its own that can fill up and lose power."""

import contextlib
import errno
import fcntl
import os
import shutil
import struct

from lab.system import Missed, run

SIZE_BYTES = 4 << 30
EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = struct.pack("I", 2)


class Folder:
    def __init__(self, path):
        self.path = path
        self.copy = path.with_name(f"{path.name}.old")
        path.mkdir(parents=True)

    def keep_copy(self):
        """Call it only while nothing writes."""
        shutil.rmtree(self.copy, ignore_errors=True)
        run("cp", "-a", self.path, self.copy)

    def wipe(self):
        files = sum(path.is_file() for path in self.path.rglob("*"))
        run("find", self.path, "-mindepth", "1", "-delete")
        return files

    def restore_copy(self):
        self.wipe()
        run("cp", "-a", f"{self.copy}/.", self.path)
        run("sync", "--file-system", self.path)

    def close(self):
        pass


class Ext4(Folder):
    def __init__(self, path):
        super().__init__(path)
        self.image = path.with_name(f"{path.name}.img")
        self.ballast = path / "ballast"
        run("truncate", "--size", SIZE_BYTES, self.image)
        run("mkfs.ext4", "-q", "-m", "0", self.image)
        self._mount()
        self.wipe()

    def fill(self):
        """Takes every free block, and returns once a write has been refused."""
        with open(self.ballast, "ab", buffering=0) as ballast:
            for step in (1 << 30, 64 << 20, 1 << 20, 4096):
                try:
                    while True:
                        os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, step)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise

    @contextlib.contextmanager
    def losing_power(self):
        """Nothing reaches the disk from here on. The block must end every process that uses it."""
        canary = self.path / "canary"
        canary.write_text("never synced")
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        os.close(descriptor)
        yield
        run("umount", self.path)
        self._mount()
        survived = canary.exists() and canary.read_text() == "never synced"
        canary.unlink(missing_ok=True)
        if survived:
            raise Missed("a write that was never synced outlived the power loss")

    def close(self):
        run("umount", "--lazy", self.path)

    def _mount(self):
        # Without noauto_da_alloc, ext4 syncs a file that is renamed over another, and so forgives a missing fsync.
        run("mount", "-o", "loop,discard,noauto_da_alloc", self.image, self.path)
