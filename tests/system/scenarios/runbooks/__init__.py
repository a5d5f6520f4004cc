"""A seeded test that follows the manual's runbooks at random, under load and with faults.

A seed is a few stories. Each begins with a group that is well, and keeps within the fault model:
at most a minority loses its data, and a rollback hits one machine while no other has lost any.
Afterwards the operator must get the group well again, and every sale must be there.

play.py     picks a seed's group and its stories
stops.py    stories of restarts, power cuts and outages
disks.py    stories of lost, damaged and old files
moves.py    stories in which replicas change hosts
backups.py  stories of backups, restores and deployments
steps.py    what stories share, and the faults that they leave out
manual.py   the operator, who does only what the manual and the tools' messages say
harm.py     damaged files and bad copies
hosts.py    machines whose power can be cut
shop.py     the buyers, who check every answer

run_runbooks.py runs any range of seeds.
"""
