"""File systems of a node's own, in image files, and another program that fills them."""
import contextlib
import os
import shutil
import subprocess

from .case import CannotTell


def mount_new(path, kind, size, quota=None):
    """`kind` is ext4 or btrfs, and only that takes a quota."""
    if not shutil.which("mkfs." + kind):
        raise CannotTell("it needs mkfs." + kind)
    image = path + ".image"
    options = ["-K", "-msingle"] if kind == "btrfs" else ["-b4096", "-m0", "-N8000", "-Jsize=8", "-Enodiscard"]
    os.makedirs(path)
    for command in ["truncate", "-s", size, image], ["mkfs." + kind, "-q", *options, image], ["mount", "-o", "loop", image, path]:
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    shutil.rmtree(os.path.join(path, "lost+found"), ignore_errors=True)
    if quota:
        for command in ["quota", "enable"], ["quota", "rescan", "-w"], ["qgroup", "limit", quota, "0/5"]:
            subprocess.run(["btrfs", "-q", *command, path], check=command[1] != "rescan")


def fill(path, leaving=0):
    """Takes all but so many bytes of a file system that `mount_new` made."""
    if not os.path.ismount(path):
        raise CannotTell(path + " has no file system of its own")
    with open(os.path.join(path, "other.log"), "ab", buffering=0) as file:
        for size in 1 << 20, 4096:
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(size))
        if leaving:
            file.truncate(os.path.getsize(file.name) - leaving)
