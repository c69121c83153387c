
## A dead neighbor

On real processes, a peer that resynchronized while another member of a three-member group was dead blocked that group for good.
With the old files it waited for the dead member, which was its first source. With the files of the eviction its definition did not match
the one in effect, and the eviction could not take effect without its vote. The simulator missed this because it always evicts the last member
by name, which is never the first source.

The peer now changes to a source that answers. That alone would leave an operator to write files that are half old and half new whenever the dead member
also shared a two-member group. So a source with another definition also names its members, and the peer adopts them if its files lack only
evicted ones. The alternative, a source that accepts the proposed definition, fails when the peer installs the eviction before its source does.
