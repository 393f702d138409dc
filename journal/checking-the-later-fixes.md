# Checking the later fixes of version 7

Three independent tests ran the unchanged programs of 5b3a01a3 for an hour each. They found 41 bugs, one of them twice. Each has its file in [bugs/](bugs/README.md), a row among the
known issues, or an upgrade step. Nine of the second test's ten were caused by earlier fixes of this version, and six of those by the watched shells of `stream`.

| Part | What ran | Finds |
|---|---|---|
| A record of clients' requests under faults | 49 runs with 96,530 requests and 7,205 faults, of which 3,412 damaged a rendering, on seeds from 97101 to 97901 | 15 |
| Clients and connectors | 105 seeds of 14 nights and 136 across the upgrade, 420 questions, 55 kills of deliveries to S3, 12 Spark queries under faults, and the documents' examples | 10 |
| The operator's tools | about 210 random histories, of which 25 gave no verdict; 1,338 nights and 658 withdrawals under load; the disks and backups of versions 3 to 6 | 16 |

## The record's verdicts

It broke B5, B7, B9, C3, C10, D1, D10, D14, D16, L17, O5, S1, S3, S7 and S8. Known issues broke R3, R8 and Q7. Its right answers were counted without Sluice, and for SNVs only.
S14, T4 and T7 were not tried. The other two tests also broke A19, O11, O12, Q5, R7, S11, W1 to W6 and X15.

| Held | Tried in part, and that part held |
|---|---|
| B1-B4 B6 B8 | B10 (waits of up to 154 s), B11 (two sorts within 1.6 times the switch's bound, one with a worker down) |
| A2 A8 (546) A9 A10 A11 A16 | A1 A3 (SNVs), A4-A7 A12 A13 A17-A19, A14 (245 folders), A15 (97; names and sheets only) |
| R1 R2 R4 | R5 R6 R7 |
| C1 C2 C4 C6 C7 | C5 C8 C9 |
| Q1 Q3 Q6 | Q2 Q4 Q5 Q8 |
| W2 W3 W4 W6 | W1, W5 (a search for her name) |
| J1-J4 J7-J9 | J5 J6 J10 |
| D2 D3 D5 (895) D6 D9 D11 D12 (3,242) D15 | D4 D7 D8 D13 |
| S4 S5 S6 S13 | S2 S9-S12 |
| O1 O2 O6 (151) O7 O10 O11 | O3 O4 O8 O12 O13, O9 (72, but only one had an upload under way) |
| T1 T2, T8's bound (101 windows, 27,834 transfers) | T3 T5 T6, T8's starvation (no call starved) |
| L2 L3 L4 L7 L14 L15 L18 (200) | L1 L5 L6 L8-L13 L16 |
| X12 X14 | X1-X11 X13 X15-X17 |
| E1 E2 | E3-E7 |
| V2 | V1 V3, V4 (12 queries with leader faults; peak 1 against stock's 6; no executor faults) |

## Leads that nobody has followed

- A BAM file that is named `o.log` is passed over in an input folder without a refusal.
- An upload is refused for lack of room while third copies hold it.
- A port at 50 kbit/s was not named within 70 s, and a look-up waited 127 s for one stuck sender.
- One data set stayed at one copy for 60 s in seed 97213.
- `data withdraw` takes 18 s beside 1,262 outputs.
- One unfinished upload stayed in S3 after random faults.
- Seed 3187 of `gangs` missed its deadline on a build between two fixes.
