# Checking the first fixes of version 7

Three independent tests ran the unchanged programs of 8f9ff8bb for an hour each. They found 49 bugs, of which a few are the same by another trigger.
Each script showed its bug at least twice, and passed with the trigger left out. Each bug has its file in [bugs/](bugs/README.md), or a row among the known issues.

| Part | What ran | Finds |
|---|---|---|
| A record of clients' requests under faults | 36 runs with 65,712 requests and 1,927 faults, on seeds from 84101 to 84701 | 12 |
| What an analyst meets | 399 files of real tools, 400 random FASTQ and FASTA files, 39 seeds of questions, about 2,000 nights, 340 rounds of the Python client under faults, and 960 steps of `--overwrite` | 17 |
| The operator's tools | 104 random histories with about 3,200 nights, 62 of them across the upgrade; 48 power cuts; about 110 withdrawals under faults | 20 |

## The record's verdicts

It broke B5, B7, B9, C1, C3, C6, C7, C10, D8, D14, D15, R3, R8, S8, S9, W1 and X5. Its right answers were counted without Sluice, and for SNVs only.

| Held | Tried in part, and that part held | Not tried |
|---|---|---|
| B1 B2 B3 B4 B6 B8 | B10 (no call over 240 s) | B11 |
| A2 A9 A10 A11 A16 | A1 A3 (SNVs; samtools only in the project's checker), A4 A17 A18 (against local runs), A5 (one oracle for three formats), A6 (truncated, empty), A7 (wordcount), A12 (BCF, pieces), A13 (copies), A19 (one pipeline) | A8 A14 A15 |
| R1 R2 R4 | R5 R6 (answers only), R7 (no limit) | |
| C2 C4 | C5 (holds for the whole VCF; changes need `--since none`), C8 (runs and says why), C9 (freeing) | |
| Q1 Q3 Q6 | Q2 (no warning), Q4 (SNVs), Q5 (no groups), Q7 (coverage), Q8 (audit) | |
| W2 W3 W4 W6 | W5 (status, and a search of the disks for names) | |
| J1 J2 J3 J4 J7 J8 J9 | J5 (after a purge), J6 (data sets), J10 (no false refusal seen) | |
| D1 D2 D3 D6 D9 D11 | D4 (missing file, none left), D7 (lazy), D13 (leftovers), D16 (answers only) | D5 D10 D12 |
| S1 S3 S4 S5 S6 S7 S13 | S2 (third copies follow), S10 (purge), S11 (expiry and restore), S12 (uploads), S14 (once, after a restart) | |
| O1 O2 O5 O10 O11 | O3 (no signals), O4, O8 (a local store, killed clients), O12 (no kill), O13 (right bytes), O7 (see the leads) | O6 O9 |
| T1 T2 T5 T7 | T3 (6 jumps), T4 (the project's checker), T6 (return, not its time) | T8 |
| L2 L3 L5 L6 L7 L13 L14 L16 | L1 (once), L4 (empty, old), L8 (cancel), L9 L10 (short faults), L11 (short cuts), L12 (short outages) | L15 L17 L18 |
| X7 X9 X14 X16 X17 | X1 X2 (no clear text in a capture; no credential, no service), X3 X4 X6 (plain refusals), X8 (reads), X10 (files, environment), X11 (no crash; memory not measured), X13 (no base across owners), X15 (withdrawn samples only) | X12 |
| E1 E2 | E3, E4 (GET routes), E5 (names, paths), E6 (tutorial, flags over config), E7 (counters, input bytes) | |
| V2 | V1 (worker's folder, greeting), V3 (version 6 is refused by name, as the changelog says; no neighbouring release exists) | V4 |

## Leads that were not settled

- Once in 412 checks, the modes or times in a delivered folder changed after its publication. Three fetches had raced for it.
- `store-copies 2` may lower a version that was committed with `--copies 3`.
- S3 under faults, NFS, hung disks beside a restore, and the disks of versions 3 to 5 were not tried.

## What the finds had in common

Most of the losses came from an older backup or a rollback, under which something was deleted that a newer backup needed. Several wrong answers came from the first fixes
themselves, which accepted more forms of table than before. Reviews of the second fixes then found over 25 more bugs within half an hour, one of which stopped schedulers.
