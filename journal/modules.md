# Modules that can take the next changes

## The problem

The cohort store, racks and a faster leader all change the coordinator, the worker and the formats. At 43c42085 the coordinator was one crate of 32,400 lines, with its tests.
`Cluster` had 36 fields and methods in 21 files, and 41 files knew the slot count or the port rate. The worker had 36 loose files and the client 23.

## What was done, in order

1. **One move.** The slot table and the catalog became crates, and the loose files went into folders. A script did it, so that it took minutes and could come before all other work.
2. **Parts that own their fields.** The term, the proposals and the sessions became types whose fields are private to their files. `Topology` took the slot count, the port rate and the
   machines' ports from three places. Racks were then added to that type alone.
3. **Layers.** One test now checks the coordinator, the worker and the client.

## What went wrong

The first folders of the worker followed the way of the data, and imported each other in circles: `files` used `input`, `input` used `files`, and nearly all used `Worker`, which
used them. Grouping by subject cannot give layers where one subject has both a passive half (a folder, a hash) and an active half (a loop that needs the whole worker). So 16 files moved a second time,
and four were cut along that line. One edge is real: the driver starts tasks, and tasks use the driver. The driver is now given the function that runs one.

## What was not done

| option | why not |
|---|---|
| Nest `Cluster`'s parts in groups such as `blobs` and `health` | It lowers the count of fields, and changes nothing about who may touch them. |
| Turn each `impl Cluster` into methods of its part, which take a shared core | It rewrites about 2,700 lines, in files that three other changes were rewriting. It is the next step if a part has to be tested alone. |

So `Cluster` still passes news between its parts from many files. `Topology::route` and `capacity` have one caller, and gain their use with uplinks.
