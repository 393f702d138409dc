# Predicting a job's time
