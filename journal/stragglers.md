# Stragglers
