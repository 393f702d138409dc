# A store was called full after a relabel had divided a sum

**Found by** an independent test of how a store keeps a file's last counts.

**How it showed.** A relabel gave two read groups with one name in the header to two persons. `data ls` said `0 lacking`, though the next night had to read that file.

**Cause.** The listing went by the members' references alone.

**Fix.** It also compares each shared file's units with its recorded persons. That goes over the files only if some header's name stands for several persons. A pooled store shows such a file too, since it could not erase either person. An imported member is judged from its first night on.

**Test.** `a_file_is_lacking_once_a_relabel_has_divided_its_sum`.
