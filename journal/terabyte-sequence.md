# The whole sequence at one terabyte

The question: does a terabyte restore, back up again under load across an owner's kill, verify, and restore across a node's kill, with equal checksums,
and what does each step cost? One machine has disk space for about 15 GB of it. A rehearsal on four machines first checks that one machine's share fits its memory and disk.
