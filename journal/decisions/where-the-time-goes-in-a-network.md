# Where the time goes in a network

## The question

[Earlier runs of 120](high-rates-and-bare-quorums.md#third-answers) gave only the clients' waits, for 12 s on cached accounts, so every cause of a miss was a guess.
One machine cannot say more: 120 validators need 250 cores or more at these rates, and real TCP over long, lossy links.

So, with 120 validators at three sites 80 ms apart, 0.1% lost and a state larger than memory: which phases take a request's time, and how far is each from its limit?
Are machines busy, or waiting, and for whom? What rate holds for five minutes with sealing level, and what gives way beyond it, under uniform traffic, and when 39 lose power?
