SELEC count(*) FROM transfers
