# Ten thousand hosts, each second

## The question

Do 10,000 real hosts on 48 origins get each second's commit in time, while a wave of 3,000 arrives and a data centre loses power? The goals
are no wrong answer, lost commit or refusal on a healthy host, and a p99 within 1.25 times that of 1,000 hosts, both for new rows and for a cold herd.

One machine can't say. A host with a subscriber takes 0.022 cores and 36 MB there at one commit a second, so 10,000 need 220 cores before
any network, and all want them in the same moment. Light clients leave out the host's own work, its peers and its site. Nor can one kernel lose power in part.

So 50 hosts get three cores, which should do a second's work in under half of it, and an origin two. We start with 1,000 hosts, and add the rest
once that run is good.
