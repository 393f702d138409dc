# BCF, Parquet and a second index

## The problem

An output could be fetched only in its job's format, and there was no BCF. Parquet was parsed from the VCF's text, in row groups of 131,072 rows. At 100,000 samples such a group has two alleles, and
spells out every name. GATK and Picard read no `.csi`.

## What we chose

- **The `.tbi`** is made from the same chunks as the `.csi`. Whether there is one goes by the reference's contigs, so it does not come and go with a night's rows.
- **BCF** is written from the counts. Each part records its contigs' numbers, so it can be rendered before the first part exists.
- **Parquet** keeps its columns and their order. A row group has 32 alleles or more. We encode its pages ourselves: one run for each allele's columns, and indexes of whole bytes for the counts, which zstd can then code by their frequencies.

We did not build a table with lists of samples, or one sorted by sample, since programs that read today's would break. Nor did we time the library's encoder on the counts, so the gains of the larger groups and of our pages are not told apart.

## Sizes

These are for 100,000 samples and 200 rows, in MB.

| | VCF | BCF | Parquet before | Parquet |
|---|---|---|---|---|
| 30× | 59.5 | 62.4 | 64.7 | 38.4 |
| 30×, with genotypes | 92.9 | 103.0 | 100.2 | 67.5 |
| nearly every cell empty | 1.76 | 0.48 | 26.4 | 0.55 |

The last was 1.90 at first, and so lost to the VCF. The samples' indexes cost about two bytes each in every row group, because their first cycle has no repeats. Names in full compress far better, but DuckDB took
1.35 s of CPU to filter by them, against 0.21 s (and 1.66 s in the old files). So they are written only where indexes would be over a tenth of the other columns.

On 1,000 samples with genotypes, BCF took 8.77, 8.30, 8.21 and 8.07 MB at DEFLATE's levels 1, 2, 4 and 6. We use level 1, at which compressing is still the largest item of the profile.

## Times

`scripts/time-formats.py` fetches from a cluster of 8 threads, and has bcftools 1.16 convert and index the delivered VCF with as many. The table has the range of three runs, in seconds and then in CPU seconds.
The machine's load was about 100, and only the crates `variants` and `mapreduce` were fully optimized.

| samples × rows | our BCF | bcftools | our Parquet | `bcftools query` into DuckDB, counts only |
|---|---|---|---|---|
| 10 × 1,000 | 0.14–0.17 (0.05–0.08) | 0.04–0.06 (0.02) | 0.15–0.16 (0.05–0.08) | 0.52–0.72 (0.36–0.37) |
| 10 × 300,000 | 0.62–1.26 (0.92–1.02) | 1.56–3.42 (2.50–3.11) | 0.41–0.63 (0.59–0.64) | 5.97–14.3 (4.77–5.88) |
| 1,000 × 10,000, genotypes | 0.68–1.49 (2.60–2.86) | 4.98–6.77 (10.6–11.5) | 0.62–2.66 (1.83–2.83) | 17.8–20.5 (16.6–19.0) |
| 100,000 × 200, genotypes | 0.90–2.25 (5.57–6.26) | 15.0–19.2 (29.6–30.5) | 0.98–1.81 (4.10–4.81) | 37.1–45.6 (37.3–38.5) |

The last two had eight workers of one thread, in place of four of two.
The smallest loses to bcftools by a tenth of a second, and takes as long in every format. We take that for a delivery's rounds of requests and its syncs, which we left as they are. Our BCF is 2 to 11% larger than bcftools'.

## What failed

- libdeflate's "fastest" level is 0, which only stores. The tests compared text, and only the table of sizes showed it.
- A part that was joined from strips kept only the first strip's contig numbers, so its BCF was refused.
- Two tests needed a delivery that takes minutes, and had used a long deletion in Parquet. That is now quick, so they use ten billion cells of a cohort store.
