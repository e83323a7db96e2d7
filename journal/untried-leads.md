# Untried leads
