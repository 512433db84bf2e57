# A window that starts within an archive frees no full disk

**Found by** its author. Release 0.3.2 listed it as a known issue.

**How it shows.** A full node with an archive stayed full under a window that started within that archive.

**Cause.** Retention only ever dropped an archive whole, and the import that would have left out the rest had no room to begin.

**Fix.** When an import lacks room, the archive is opened as the engine that it is, with the rest of the window, and prunes itself. It is closed once it has not shrunk for 10 s.

**Test.** `ArchiveImport.BeforeItSuchAWindowFreesAFullDiskToo`.
