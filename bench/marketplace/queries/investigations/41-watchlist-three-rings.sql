SELECT w.reason, a.order_id AS order_one, b.order_id AS order_two, c.order_id AS order_three, a.amount
FROM watchlist w JOIN orders a ON a.buyer_id = w.account_id
JOIN orders b ON b.buyer_id = a.seller_id JOIN orders c ON c.buyer_id = b.seller_id AND c.seller_id = w.account_id
WHERE (w.cleared_on IS NULL OR CAST(a.ordered_at AS DATE) < w.cleared_on)
  AND b.ordered_at > a.ordered_at AND c.ordered_at > b.ordered_at AND c.ordered_at < a.ordered_at + INTERVAL 30 DAY
