# Self-clocked transfers
