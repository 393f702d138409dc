"""Checks a cohort in a folder or on S3. See ../README.md."""
