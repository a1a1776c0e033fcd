package hypercube.core.plan;

import hypercube.core.query.JoinQuery;
import java.util.Arrays;

/** The textbook's optimum if shares could be fractions: what rounding is measured against. */
record FractionalShares(double[] shares, double load) {
    private static final int MAX_MOVES = 5000;

    /**
     * The load is convex in the shares' logarithms, and least when all variables with a share above 1 carry equal
     * parts of it. So share is moved from the variable that carries least to the one that carries most, as far as helps.
     */
    static FractionalShares of(RelationStatistics statistics, int workers) {
        JoinQuery query = statistics.query();
        double[] shares = new double[query.variables().size()];
        Arrays.fill(shares, Math.pow(workers, 1.0 / shares.length));
        long[] holders = new long[shares.length];
        Arrays.setAll(holders, query::holders);
        double[] loads = new double[query.size()];
        for (int move = 0; ; move++) {
            Arrays.setAll(
                    loads,
                    atom -> query.atom(atom).keys().stream()
                            .mapToDouble(key -> shares[key.variable()])
                            .reduce(statistics.profile(atom).rows(), (load, share) -> load / share));
            int most = 0;
            int least = -1;
            for (int variable = 0; variable < shares.length; variable++) {
                double carried = sum(loads, holders[variable]);
                most = carried > sum(loads, holders[most]) ? variable : most;
                if (shares[variable] > 1 + 1e-12 && (least < 0 || carried < sum(loads, holders[least]))) {
                    least = variable;
                }
            }
            double gain = least < 0 ? 0 : sum(loads, holders[most] & ~holders[least]);
            double loss = least < 0 ? 0 : sum(loads, holders[least] & ~holders[most]);
            if (gain <= loss * (1 + 1e-7) || move == MAX_MOVES) {
                return new FractionalShares(shares, sum(loads, query.allAtoms()));
            }
            double factor = Math.min(shares[least], Math.sqrt(gain / loss));
            shares[most] *= factor;
            shares[least] /= factor;
        }
    }

    private static double sum(double[] loads, long atoms) {
        double sum = 0;
        for (; atoms != 0; atoms &= atoms - 1) {
            sum += loads[Long.numberOfTrailingZeros(atoms)];
        }
        return sum;
    }
}
