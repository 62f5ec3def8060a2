# Where the time goes at the full size

**The question:** at 4 million operations a second on 256 cores, which resource limits the outage and the heal, how far is each phase from the hardware's limit,
and why are the last machines last? One machine of 32 cores carries a tenth of that rate, and its nodes share one disk and one scheduler.
