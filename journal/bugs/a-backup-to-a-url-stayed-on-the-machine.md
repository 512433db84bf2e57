# A backup to a URL stayed on the machine

**Found by** a model that tried the product as an operator.

**How it showed.** `backup create --to s3://ledger/north` exited 0, and so did `backup verify`. The files were in a local folder named `s3:`.

**Cause.** To the system that URL is a relative path. Every other option and setting that names a folder took one too.

**Fix.** `CheckLocalPath` refuses a path that has `://`, or a colon before its first slash. The second rule is rsync's, and also covers `host:folder`, `s3:bucket`, and a URL
whose slashes a library has merged. A colon in a time of day passes, since backups are often named after one. Paths enter in four places, and each calls it: the command line's parser, the TOML reader, the engine's options and
the embedder's `Backups`. The parser goes by the placeholders `DIR` and `FILE`, so a new option is covered without more code.

A check in the disk layer would have been one call, but commands make paths absolute first, and a cold folder that is missing only counts as away.

**Test.** `test_no_path_may_be_a_url`, which finds the options in the help, `test_nor_may_one_in_a_configuration`, `LocalPath.*` and `EmbeddedBackup.NothingIsWrittenWhereAUrlIsGivenForAFolder`.
