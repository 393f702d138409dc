# A folder's changes missed a withdrawal after a killed first delivery

An independent test of killed commands found it. While no delivery was confirmed, a sweep could erase a name that the reader had, and the next changes did without it.
The code took first changes to replace all that their reader has, and so did the model. No page says so.

Unconfirmed versions now count like confirmed ones: the sweep warns, and the update asks for the name. The model's reader now only applies the lists, so `random_histories_on_a_folder_keep_every_promise` shows it.
