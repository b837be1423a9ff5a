# One owner of health
