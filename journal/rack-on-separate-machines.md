# A rack fails, on separate machines

## The question

Does the cohort store keep its promises when a rack loses its power in the middle of a night, and is then destroyed after the commit, with look-ups running?
And how slow are the slowest look-ups meanwhile?

One host cannot tell. [The nights](checking-nights.md) kill and wipe racks there, but a killed process keeps all that it wrote without a sync, and its kernel closes
its connections at once. The power cuts on loop devices have three workers and no store. And where all nodes share their cores, a look-up's time says more about the host than about the fault.

The smallest cluster that can answer has four racks, so that two are left after two are destroyed. Each gets six workers, and three of them a scheduler.
