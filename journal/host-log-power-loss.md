# The host log under a real power loss

## Question for six machines

Written before the run. Killing processes keeps the page cache, and the simulator's disk is our own model. Does every acknowledged
write survive when the machines of two zones, and then of all five, lose their unsynced data while their nodes are attached to host logs?
Does every disk stay trusted (R18)? Five hosts with eight nodes each are the fewest that use relays with some margin, and a sixth machine keeps the record.
