"""The model of a directory of backups: its folders, and which versions must restore from it."""

import shutil
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path


@dataclass
class Folder:
    name: str
    version: int  # Its newest.
    # The version of its snapshot, or else the version that its blocks follow.
    base: int
    has_snapshot: bool
    follows: int  # The newest version on the shelf when it was made.
    whole: bool = True


class Shelf:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.folders: list[Folder] = []  # Oldest first.
        self.before_permits: Folder | None = None  # The newest when the present era began.

    @property
    def newest(self) -> int:
        return max((folder.version for folder in self.folders), default=0)

    @property
    def unbroken(self) -> int:
        """The version before the first hole among the whole folders, or else their newest."""
        whole = [folder for folder in self.folders if folder.whole]
        for folder, following in pairwise(whole):
            if following.follows > folder.version:
                return folder.version
        return max((folder.version for folder in whole), default=0)

    def note(self, name: str, version: int, snapshot: int | None) -> None:
        """Takes in what `backup create` printed. On an idle ledger it may name an old folder."""
        if snapshot is None and any(folder.name == name for folder in self.folders):
            return
        self.folders = [folder for folder in self.folders if folder.name != name]
        base = self.newest if snapshot is None else snapshot
        self.folders.append(Folder(name, version, base, snapshot is not None, self.newest))

    def delete(self, folder: Folder) -> None:
        shutil.rmtree(self.directory / folder.name)
        self.folders.remove(folder)

    def clear(self) -> None:
        shutil.rmtree(self.directory, ignore_errors=True)
        self.folders = []

    def restorable(self) -> set[int]:
        """The versions that whole folders lead to from a whole snapshot."""
        versions: set[int] = set()
        for folder in self.folders:
            if folder.whole and (folder.has_snapshot or folder.base in versions):
                versions.update(range(folder.base, folder.version + 1))
        return versions
