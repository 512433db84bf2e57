# An appended certificate was left out in silence

**Found by** an independent model tester of the operator's tools.

**How it showed.** One that was indented, in UTF-16 or after a byte order mark passed `config check` and `reload`, and its client was denied.

**Cause.** OpenSSL passes over whatever does not begin a line with its marker.

**Fix.** A file is refused if it has a zero byte, or more markers than certificates. A marker after `#` does not count.

**Test.** `test_an_appended_certificate_counts_or_is_refused`.

**Cost.** A member with such a file does not start until it is corrected.
