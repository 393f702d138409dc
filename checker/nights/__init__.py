"""The independent check of nights on a cohort store. See checker/README.md."""
