# A folder listed an unchanged sample as changed after its reference had grown

The test of a recorded folder of version 8 found it. A withdrawal had the member of another sample copied, since his header had her name, and the changes listed him.

A member's digest includes how often the reference has grown, and the copy got the present count. It now keeps its original's digest if nothing else differs.
`a_sample_has_not_changed_for_being_copied_after_the_reference_has_grown` shows it.
