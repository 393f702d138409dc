# An export went on answering by its first night's options and sexes

An independent test of exports and imports gave later nights a ploidy file. The export succeeded, and still called men diploid on X. A sex that was taken out of the list stayed too.

Only the store's key was compared, and remarks were only ever added. An export with other options is now refused, and a removed sex is erased.
Following the options would change the answers of the folder's earlier versions, since it keeps one set for all of them.

`an_export_never_answers_by_an_earlier_nights_ploidy_or_sexes` shows it.
