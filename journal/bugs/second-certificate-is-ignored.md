# A second certificate in a file was ignored

**How it showed.** An access file held a client's old and new certificates. `config check` passed, and the second was denied.

**Cause.** The reader stopped after one PEM block.

**Fix.** Every certificate in an access file counts and is checked, and a malformed later one is refused. A member's entry can mean only one, so two are refused there.

Taking every block would have given the issuer in a chain file the client's rights. So after the first, one that signed any other in the file is left out, as it was before. The first version looked only at the certificate just before it, and a model review found that a bundle in another order gave the issuer rights.

**Tests.** `test_every_certificate_in_an_access_file_counts`, `test_an_issuer_in_an_access_file_gets_no_rights` and `test_a_member_has_one_certificate`.
