Stands

# Where a small request's time goes

The figures follow.
