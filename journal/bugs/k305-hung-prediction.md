# K305: a trainer command that hangs in every task fails short rounds

**Found by** a model tester of the operator's tools, as a lead. Judged by reading; it is no further bug.

A command runs one task at a time. A prediction that hangs is killed after a minute and repeated after ten, so a training waits for it for at most a minute. That is a fifth of a default round, and six rounds of 10 s. The tester's command could not have trained in any of them. Ending a prediction for a training was not adopted, because a unit that is always sampled might then never get a forecast.
