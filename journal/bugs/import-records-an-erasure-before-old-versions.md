# An import recorded an erasure while S3 kept old versions

An independent test of exports and imports suspected it from the code. After a sweep had failed at the old versions, an import found no garbage in the listing, and the data set stopped naming that export.

The old versions are now deleted before an erasure is recorded.

`an_import_records_no_erasure_while_an_old_version_may_have_the_sample` shows it.
