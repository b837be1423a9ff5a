# Testing the health policy
