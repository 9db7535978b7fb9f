# The mempool's lock
