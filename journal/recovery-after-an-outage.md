# Hot rows after an outage

On 76 machines at 068f4cf, hot writes were still overloaded 5 to 10 s after a 30 s pause of a dispatcher, with clients that retry: about 200 of 500 per second
committed, and the run had 193,000 aborted attempts.

The latency model, with only the hot writes, retries for 5 s and doubled or tripled CPU costs, shows it after a pause of 13 s. With the normal costs, it recovers
from a pause of 4 s within 3 s.

| Cause | Change |
|---|---|
| A refused write takes no lock, so hot keys expired after 10 s. Every retry then ran alone: about 5,000 aborted attempts per second, against 40. | A queue that refuses writes keeps its keys. |
| One turn with expired tickets raised the estimated refusal ratio, which fell by only a quarter per turn. Until then every write ran twice, first as a probe. | A turn's weight grows with its number of probes. |

With both changes and doubled costs, the model commits over 1,000 hot writes per second from the sixth second after the pause, and the median is still 1.7 s in the
seventh, as it was before. So the target of 5 s is missed. The apps behind the paused dispatcher take their writes back and need turns of their own, which makes the
host's delegated writes wait and expire for another 4 s. Delegating them again was not tried.
