# A silent name server held up every search for cards

**Found by** independent model testers of hosts and of the network.

**How it showed.** While one member's name got no answer, proved reads took up to 21 s or failed, and members took news of cards late, so a replaced key stayed admitted.

**Cause.** The courier resolved each name in turn, on its caller's thread.

**Fix.** Each address is resolved on a thread that nobody waits for. A client asks the next members after two seconds, whatever is still being resolved.

**Cost.** A short-lived thread for each question about cards.

**Test.** `Lookups.ASilentNameHoldsUpNeitherAnotherNorTheEnd`.
