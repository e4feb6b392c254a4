# A child of an etcd backup reported a false source version

Found by a model that tested the etcd adapter. After `restore --cluster --continue-backup` from an etcd backup, `backup resolve` and
`restore --target` printed the parent's last revision for every time of the child, whose data had changed since.

The version is the value of the empty key, which the child inherits and never overwrites. Only an embedded store continues a backup, so an
incarnation with a parent now reports no version. Deleting the record at the child's start would not have corrected stored children. It costs
nothing. The test is `SourceVersionTest`.
