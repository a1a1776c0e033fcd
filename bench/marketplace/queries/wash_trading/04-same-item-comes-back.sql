SELECT a.item_ref, a.buyer_id, a.amount AS first_price, c.amount AS last_price, k.department
FROM orders a
JOIN orders b ON b.item_ref = a.item_ref AND b.buyer_id = a.seller_id
JOIN orders c ON c.item_ref = b.item_ref AND c.buyer_id = b.seller_id AND c.seller_id = a.buyer_id
LEFT JOIN categories k ON k.category_id = a.category_id
WHERE a.ordered_at < b.ordered_at AND b.ordered_at < c.ordered_at AND 'cancelled' NOT IN (a.status, b.status, c.status)
