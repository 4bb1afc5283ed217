# Precedence on a shared pass

About 50 small scenarios on real processes (three satellites in a chain, one pass of 20 Mbit/s down and 10 up) found no lost data and no crash. They found four
cases in which the order that the holder decided was not the order on the link.

| Problem | Evidence | Cause | Change |
|---|---|---|---|
| The holder's admitted pull missed its deadline. | A pull of 3.3 s, due after 6.5 s, was late in 13 of 24 simulated seeds. | A source that lost the uplink grant kept its demand, which covered over 4 s. The holder also ended its claim once its last 1.5 MB were demanded, and then competed for them by delay. | A source without the grant withdraws its demand. A claim lasts until 200 ms of data are missing. None of 72 seeds is late. |
| The holder refused a feasible deadline of a pull. | ETA 19.3 s; without the refusal it was visible at 14.2 s. | Its receive rate counted as the uplink's capacity while another source had the grant. | That time is no measurement. |
| The holder's admitted push never finished. | 2 of 4 real runs, and none of 72 simulated ones. | Inferred, and reproduced with a forced drop of the rate: a low pacing rate withdraws the admission, so the holder loses the grant, and without data it never measures the rate again. | The precedence lasts until the deadline. None of 8 real runs is late. |
| A missed pass blocked every relayed pass over its station. | Efficiency 0. | A node has one contact with each station, and reserved it for the whole planned window. | The node probes for its own pass for 1.5 s, then for 0.5 s at 2, 4 and every 8 s. Efficiency 0.63 over the first 5 s, which have most of the probes. |

Our first guess for the late pull was the second row's cause. A print of the arbiter's state showed that the holder had the grant, and half of the link.

Withdrawing a demand wastes the partial bundles in flight. Simulated, once each:

| Pulls of five sources | Efficiency before; after | Duplicates after | Completion before | After |
|---|---|---|---|---|
| 5 of 7 MB | 0.864; 0.890 | 0.4% | mean 27.0 s | mean 21.6 s |
| 25 of 1 MB, the source changing with each | 0.798; 0.782 | 0.7% | mean 16.6 s, out of order | mean 15.5 s, oldest first |

Probing is a compromise. A session for each route would need none, and would also find an unplanned own pass behind a relayed contact, which still stays hidden.
