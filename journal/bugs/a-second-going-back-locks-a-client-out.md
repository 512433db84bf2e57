# A second going back locked a Python client out

**Found by** an independent model tester of the Python client.

**How it showed.** The ledger went back, the client paid, and it went back to the same backup again. With nobody else
writing, every call of that client was `UnavailableError`. A client that had only read was locked out by the first going back.

**Cause.** Once a client has seen a certificate of a later era it refuses all earlier ones, and the restored version has
only an earlier one.

**Fix.** Before it refuses, the client asks each validator for its term, and then for its newest header. A quorum that agrees
on the header, in a later era than any that the client knows, stands for a certificate of that era. Only that header's old
certificate then counts, so no given-up version gets in. A quorum that is merely behind is in no later era, and lowers nothing.

**Tests.** `test_a_reader_follows_an_idle_ledger_back_and_refuses_what_was_given_up` and `test_a_payer_goes_on_after_a_second_going_back`.

**Cost.** An answer of an earlier era, or from before an earlier read, costs two calls to every validator. A client that
cannot read from a quorum of them still waits for the first commit.
