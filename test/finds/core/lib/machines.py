"""Disks that can lose power, and links that can be cut although they carry TLS."""

import asyncio
import contextlib
import fcntl
import os
import signal
import struct
import subprocess

from plain import lab

FIFREEZE, FITHAW, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0xC0045877, 0xC0045878, 0x8004587D, 2


def tell_disk(folder, request, flags=0):
    handle = os.open(folder, os.O_RDONLY)
    try:
        if os.fstat(handle).st_dev == folder.parent.stat().st_dev:
            raise OSError(f"{folder} is not on its own image")
        fcntl.ioctl(handle, request, struct.pack("I", flags))
    finally:
        os.close(handle)


class SecuredLinks(lab.Links):
    """Knows a sender by the process that holds its socket."""

    async def carry(self, receiver, reader, writer):
        async def pump(source, sink):
            with contextlib.suppress(OSError):
                while data := await source.read(1 << 18):
                    while self.modes[link] == lab.HOLD:
                        await asyncio.sleep(0.005)
                    if self.modes[link] == lab.DROP:
                        break
                    sink.write(data)
                    await sink.drain()
            sink.close()

        with contextlib.suppress(OSError, TypeError):
            sender = self.sharer(*(writer.get_extra_info(end)[1] for end in ("peername", "sockname")))
            link = sender * lab.MOST_NODES + receiver
            back, onward = await asyncio.open_connection("127.0.0.1", self.base + 3 * receiver + 2)
            await asyncio.gather(pump(reader, onward), pump(back, writer))
        writer.close()


class Machines(lab.Lab):
    """With `disk_mb`, each node has an ext4 image of its own, which needs root."""

    def __init__(self, *args, **settings):
        super().__init__(*args, **settings)
        if self.certs and self.links:
            self.links.process.kill()
            self.links.process.join()
            self.links = SecuredLinks(self.base)

    def start(self, *nodes, **how):
        super().start(*nodes, **how)
        if self.certs and self.links:
            self.links.share_ip(*nodes or self.nodes)

    def mount(self, folder, mb):
        folder.mkdir()
        subprocess.run(["mkfs.ext4", "-q", f"{folder}.img", f"{mb}M"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", f"{folder}.img", folder], check=True)
        self.mounts.append(folder)

    @contextlib.contextmanager
    def disks_hung(self, nodes):
        with contextlib.ExitStack() as frozen:
            for node in nodes:
                tell_disk(self.mounts[node.index], FIFREEZE)
                frozen.callback(tell_disk, self.mounts[node.index], FITHAW)
            yield

    def cut_power(self):
        """Each file system drops all that it has not written to its image."""
        for node in self.nodes:
            self.processes[node.name].send_signal(signal.SIGSTOP)
        for folder in self.mounts:
            tell_disk(folder, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        self.kill(*self.nodes)
        for node, folder in zip(self.nodes, self.mounts, strict=True):
            subprocess.run(["umount", folder], check=True)
            subprocess.run(["mount", "-o", "loop", f"{folder}.img", folder], check=True)
            self.reboot(node)
