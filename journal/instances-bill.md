# What instances and their calls cost
