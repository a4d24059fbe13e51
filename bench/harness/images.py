"""A stopped local cluster that is saved, and can be started from again and again. Copies share their large files."""

import json
import os
import shutil
from pathlib import Path

LINKED_FROM_BYTES = 1 << 20


class Image:
    def __init__(self, folder: Path):
        self.folder, self.record = folder, folder.with_suffix(".json")

    def exists(self) -> bool:
        return self.record.exists()

    def lengths(self) -> dict[str, int]:
        return json.loads(self.record.read_text())

    def save(self, cluster: Path, origin: "Image | None" = None) -> None:
        """Moves the cluster here. Files of its origin to which it has appended become its own."""
        shutil.rmtree(self.folder, ignore_errors=True)
        cluster.rename(self.folder)
        for name, length in origin.lengths().items() if origin else ():
            if (file := self.folder / name).exists() and file.stat().st_size != length:
                shutil.copy2(file, self.folder / "own").replace(file)
        self.record.write_text(json.dumps({str(file.relative_to(self.folder)): file.stat().st_size for file in self.folder.rglob("*") if self.is_linked(file)}))

    def restore(self, cluster: Path) -> None:
        """What an earlier copy appended to the shared files is cut off."""
        lengths = self.lengths()
        for name, length in lengths.items():
            if (self.folder / name).stat().st_size > length:
                os.truncate(self.folder / name, length)
        shutil.copytree(self.folder, cluster, symlinks=True,
                        copy_function=lambda file, copy: (os.link if str(Path(file).relative_to(self.folder)) in lengths else shutil.copy2)(file, copy))

    def is_linked(self, file: Path) -> bool:
        """Blocks and kept runs. No node changes their live bytes."""
        return bool({"blocks", "kept"} & set(file.relative_to(self.folder).parts)) and file.is_file() and file.stat().st_size >= LINKED_FROM_BYTES
