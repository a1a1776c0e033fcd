SELECT account, chains, change FROM result_changes('ada/mules', key => 'account')
