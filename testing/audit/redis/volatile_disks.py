"""A FUSE file system of disk images with volatile write caches. Arguments: the directory of the images, and the mount point.

A loop device turns each cache flush into an fsync of its image. Truncating the file `power-NAME` to a length of N cuts the power of all
images whose name starts with NAME, when one of their data disks next flushes over N blocks. Their I/O then fails, and each unflushed block
keeps either its old or its new contents. Reading `power-NAME` returns the number of reverted blocks, or nothing before the cut.
Removing it restores the power.
"""

import errno
import os
import pathlib
import random
import stat
import sys

import fusepy

BLOCK_BYTES = 4096
CONTROL_PREFIX = "/power-"


class Disk:
    def __init__(self, path):
        self.descriptor = os.open(path, os.O_RDWR)
        self.flushed_blocks = {}
        """The durable contents of each block that has been written since the last flush, by offset."""
        self.has_power, self.reverted_count = True, 0

    def cut_power(self):
        loss_probability = random.choice([0.1, 0.5, 1])
        lost_offsets = [offset for offset in self.flushed_blocks if random.random() < loss_probability]
        for offset in lost_offsets:
            os.pwrite(self.descriptor, self.flushed_blocks[offset], offset)
        self.flushed_blocks, self.has_power, self.reverted_count = {}, False, len(lost_offsets)


class VolatileDisks(fusepy.Operations):
    def __init__(self, image_directory):
        self.disks = {f"/{path.name}": Disk(path) for path in image_directory.iterdir()}
        self.disks_to_cut, self.max_block_count = [], 0

    def get_disk(self, path):
        if not self.disks[path].has_power:
            raise fusepy.FuseOSError(errno.EIO)
        return self.disks[path]

    def select_disks(self, control_path):
        return [disk for path, disk in self.disks.items() if path[1:].startswith(control_path.removeprefix(CONTROL_PREFIX))]

    def getattr(self, path, handle=None):
        if path == "/":
            return {"st_mode": stat.S_IFDIR | 0o700, "st_nlink": 2}
        size = os.fstat(self.disks[path].descriptor).st_size if path in self.disks else 0
        return {"st_mode": stat.S_IFREG | 0o600, "st_nlink": 1, "st_size": size}

    def read(self, path, size, offset, handle):
        if path in self.disks:
            return os.pread(self.get_disk(path).descriptor, size, offset)
        return b"" if self.disks_to_cut else str(sum(disk.reverted_count for disk in self.select_disks(path))).encode()[offset:]

    def write(self, path, data, offset, handle):
        disk = self.get_disk(path)
        for block_offset in range(offset - offset % BLOCK_BYTES, offset + len(data), BLOCK_BYTES):
            if block_offset not in disk.flushed_blocks:
                disk.flushed_blocks[block_offset] = os.pread(disk.descriptor, BLOCK_BYTES, block_offset)
        return os.pwrite(disk.descriptor, data, offset)

    def fsync(self, path, is_data_only, handle):
        if path.endswith("data") and self.disks[path] in self.disks_to_cut and len(self.disks[path].flushed_blocks) > self.max_block_count:
            while self.disks_to_cut:
                self.disks_to_cut.pop().cut_power()
        self.get_disk(path).flushed_blocks.clear()

    def truncate(self, path, length, handle=None):
        self.disks_to_cut, self.max_block_count = self.select_disks(path), length

    def unlink(self, path):
        for disk in self.select_disks(path):
            disk.has_power = True


fusepy.FUSE(VolatileDisks(pathlib.Path(sys.argv[1])), sys.argv[2], foreground=True, nothreads=True, direct_io=True, big_writes=True)
