# Where the data path's processor time goes
