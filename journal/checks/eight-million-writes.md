# Eight million writes per second on separate machines

## Question

Does one cluster keep its write rate per machine at the size that 8 million writes per second need, through the loss of a machine?
One 32-core machine cannot answer that: it carries under a million writes per second, and has no separate failure.

The plan is a prediction from 16 and 64 machines, and one large run only if that prediction reaches 8 million on at most 1,000 machines.
