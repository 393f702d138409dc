# A row that was commented out was applied

**Found by** an independent test of tables as people save them.

**How it showed.** Under `gene,chrom,start,end`, the row `#B,chr1,900,1100` was counted.

**Cause.** Each kind of table looked for the `#` itself, after the cells had been put in its own order.

**Fix.** The reader knows comments. Only where the first column has samples can such a line be a row too, and it is handed over as doubtful. A sheet refuses it, and a table of groups does if the output has that sample.

**Test.** `every_table_is_read_alike_in_every_form`.

**Cost.** In a sheet, a name that begins with `#` needs another column before it.
