# The Python client lost nodes that renewed or moved

**Found by** three independent model testers.

**How it showed.** An `Endpoint` made as in the README never followed its node. A node whose old address was silent was never found. One that came back at another address under the same name was missed for 30 s.

**Cause.** Cards went by a key that such an endpoint lacks. They were sought only after a refused connection, or once every node had failed in one call. And gRPC resolves a name every 30 s at most.

**Fix.** An endpoint stands for the founder with its certificate or address, or else for the validator whose card has its address. Any silence starts a search in the background. Names are resolved again after a second.

**Test.** `test_clients_follow_members.py`. The change of a name's address needs a private hosts file, and was checked only with the tester's script.
