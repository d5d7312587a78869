Stands

# What a written byte costs, again
