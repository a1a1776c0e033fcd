"""The short runs that testing/run makes, by name. Each starts a cluster of its own, on cores of its own."""

RUNS = {
    # The runner turns the gateways' warm-up off. Here it runs beside the first load, night and fault.
    "layered": "layered --seed 1 --machines 4 --transfers 100000 --faults 2 --kinds kill_executor --set spark.hypercube.gateway.warmUp=true",
    "strike": "strike --seed 1 --machines 4 --transfers 300000 --seconds 80",
    "layouts": "layouts --seed 1 --machines 4 --transfers 100000 --faults 3 --kinds kill_executor",
    "racks": "racks --seed 1 --cores 2 --transfers 100000 --faults 1 --set gateway.memory=1500m --set namenode.memory=512m",
    "wide": "wide --seed 1 --cores 2 --machines 4 --transfers 100000 --faults 4"
    " --kinds kill_at_launch kill_at_relaunch freeze_at_tree_relay cut_at_shuffle_reader",
    "spares": "spares --seed 1 --cores 2 --machines 4 --transfers 100000 --faults 3"
    " --kinds kill_in_sending kill_one_holder kill_both_holders",
    "ledger": "ledger",
    # This seed aims both faults at a query that is joining.
    "strike-one-core": "strike --seed 12 --cores 1 --machines 4 --transfers 100000 --faults 2 --kinds kill_executor freeze_executor",
    "succession": "succession --machines 4 --transfers 100000",
    "deposed": "deposed --seed 1 --machines 4 --transfers 100000 --faults 1 --kinds depose_namenode_in_safe_mode",
    "selftest": "selftest",
    "cancellation": "cancellation --short --machines 4 --transfers 300000",
}
# These cannot be made without root, network namespaces and nftables.
NEED_NETWORK = {"ledger", "deposed"}
# By Automake's convention, a test that cannot run on this machine exits with this status.
SKIPPED_STATUS = 77
