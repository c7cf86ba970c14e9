"""Nodes whose drives can slow, fill, lose power and go back in time, and whose links can be cut although they carry TLS."""

import asyncio
import contextlib
import fcntl
import os
import signal
import subprocess
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

import lab
from harness import Msg

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
DATA_MIB, WITNESS_MIB = 3000, 32
FILE_SYSTEMS = {  # How each is made, and mounted
    "ext4": ("mkfs.ext4 -q -F -m0 -b4096 -E nodiscard,assume_storage_prezeroed=1", "loop,errors=remount-ro"),
    "xfs": ("mkfs.xfs -q -f -K", "loop"),
}


class Drive:
    """A file system at `folder`, on the program in disk/. Its orders are described there."""

    def __init__(self, program: Path, folder: Path, mebibytes: int, fs: str = "ext4") -> None:
        self.folder, self.image, self.filler = folder, Path(f"{folder}.img"), folder / "filler"
        self.lock = threading.Lock()
        folder.mkdir()
        self.image.touch()
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
        self.process = subprocess.Popen([program, self.image, str(mebibytes)], **pipes)
        self.process.stdout.readline()
        make, self.options = FILE_SYSTEMS[fs]
        subprocess.run([*make.split(), self.image], check=True)
        self.mount()

    def order(self, words: str) -> int:
        with self.lock:
            print(words, file=self.process.stdin, flush=True)
            return int(self.process.stdout.readline())

    def mount(self) -> None:
        subprocess.run(["mount", "-o", self.options, self.image, self.folder], check=True)

    def boot(self) -> None:
        """Follows a cut."""
        subprocess.run(["umount", self.folder], check=True)
        self.order("boot")
        self.mount()

    def fill(self, room: int = 0) -> None:
        """Takes all free bytes but that many."""
        with self.filler.open("ab") as file:
            for piece in 1 << 28, 1 << 22, 1 << 16, 1 << 12:
                with contextlib.suppress(OSError):
                    while (disk := os.statvfs(self.folder)).f_bavail * disk.f_frsize - room >= piece:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, piece)

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        """Even writes to the page cache wait."""
        handle = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(handle, FIFREEZE, 0)
        try:
            yield
        finally:
            fcntl.ioctl(handle, FITHAW, 0)
            os.close(handle)

    def close(self) -> None:
        subprocess.run(["umount", "--lazy", self.folder, self.image])
        self.process.stdin.close()
        self.process.wait()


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
    """Each node has a `drive`. Its `drives` are that and, with `witness`, a second for its lasting witness."""

    def __init__(
        self,
        binary: Path,
        racks: str,
        flags: Sequence[str],
        secured: bool,
        witness: bool,
        wrapper: Sequence[str],
        fs: str,
    ) -> None:
        self.witness, self.wrapper, self.fs, self.lost_sectors = witness, wrapper, fs, 0
        self.links_of = SecuredLinks if secured else lab.Links
        super().__init__(binary, racks, flags, links=True, certs=secured)

    def add(self, rack: str) -> Msg:
        node, program = super().add(rack), self.binary.with_name("disk")
        node.drive = Drive(program, Path(node.data), DATA_MIB, self.fs)
        node.drives = [node.drive]
        node.data = node.args[node.args.index("--data") + 1] = f"{node.data}/data"
        if self.witness:
            node.drives.append(Drive(program, self.folder / f"{node.name}-witness", WITNESS_MIB))
            node.args += ["--witness", node.drives[1].folder]
        return node

    def start(self, *nodes: Msg) -> None:
        super().start(*nodes, wrapper=self.wrapper)
        if self.certs:
            self.links.share_ip(*nodes or self.nodes)

    def cut_power(self, *nodes: Msg, roll_back: Msg | None = None) -> None:
        """Leaves the nodes stopped. The drive of `roll_back` comes back as it was at its snapshot, block for block."""
        self.expect_alive(*nodes)
        self.cut_power_dead_or_alive(*nodes, roll_back=roll_back)

    def cut_power_dead_or_alive(self, *nodes: Msg, roll_back: Msg | None = None) -> None:
        drives = [drive for node in nodes for drive in node.drives]
        self.lost_sectors += sum(drive.order("cut") for drive in drives)
        for node in nodes:
            self.processes[node.name].send_signal(signal.SIGKILL)
        for drive in drives:
            drive.order("delay 0")
            drive.order("wake")
        self.kill(*nodes)
        if roll_back:
            roll_back.drive.order("rollback")
        for drive in drives:
            drive.boot()
        for node in nodes:
            self.reboot(node)

    def __exit__(self, failure: type | None = None, *_: object) -> None:
        drives = [drive for node in self.everyone for drive in node.drives]
        for drive in drives:
            drive.order("wake")
        for child in self.children:
            child.kill()
            child.wait()
        self.links.process.kill()  # It has inherited the drives' pipes.
        for drive in drives:
            drive.close()
        super().__exit__(failure)
